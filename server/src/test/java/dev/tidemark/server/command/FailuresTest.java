package dev.tidemark.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.MemberRemovedException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class FailuresTest {
  /** Bug 1372. Supervisors do not restart a server after this exit code. */
  @Test
  void removedServerExitsWithTheCodeOfARetiredDirectory() {
    StringWriter output = new StringWriter();

    assertThat(Commands.reportFailure(new MemberRemovedException(3), new PrintWriter(output)))
        .isEqualTo(ExitCode.USAGE.getCode());
    assertThat(output.toString()).contains("Member 3 was removed").doesNotContain("I/O error");
  }
}
