package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EntryCodecTest {
  @Test
  void commandsWithoutWritesSurviveARoundTrip() {
    Entry entry =
        new Entry(
            1,
            2,
            List.of(
                new Command.RaiseFormatLevel(3),
                new Command.RecordHeap(0, 4),
                Command.Confirm.TERM_ONLY));

    assertThat(EntryCodec.decode(EntryCodec.encode(entry))).isEqualTo(entry);
  }

  @Test
  void confirmOfANegativeMemberIsAHeapSizeOfRelease03() {
    byte[] bytes = EntryCodec.encode(new Entry(1, 2, List.of(new Command.Confirm(-4, 99))));

    assertThat(EntryCodec.decode(bytes).commands()).containsExactly(new Command.RecordHeap(2, 99));
  }
}
