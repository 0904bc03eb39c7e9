package dev.tidemark.server;

import static dev.tidemark.server.CommitAdmissionTest.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.transport.tls.Role;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;

class ControlLoadTest {
  private final ScriptedServer server = new ScriptedServer(16 << 20, 1 << 20);

  @Test
  void loadsAtTheReportedTidBeforeTheTailHasIt() throws ReflectiveOperationException {
    ScriptedServer.Client client = server.connect();
    long previousTid = client.commit(createObject(0, 1));
    long reportedTid = client.commit(createObject(0, 2));
    setTailTid(previousTid);
    var control = server.new Client(new ControlHello("operator", null), Role.SERVER);

    assertThat(control.call(new Load(reportedTid, new long[] {0})))
        .isInstanceOfSatisfying(
            Loaded.class,
            loaded -> assertThat(loaded.versions().getFirst().startTid()).isEqualTo(reportedTid));
  }

  /** Recreates the interval between the publication of a state and that of its changes. */
  private void setTailTid(long tid) throws ReflectiveOperationException {
    Field stateMachine = ServerCore.class.getDeclaredField("stateMachine");
    Field lastTid = ChangeTail.class.getDeclaredField("lastTid");
    stateMachine.setAccessible(true);
    lastTid.setAccessible(true);
    lastTid.setLong(((StateMachine) stateMachine.get(server.core)).getTail(), tid);
  }
}
