package dev.tern.confirm.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Wire;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class StoredTestimonyTest {
  /** As release 0.6.0 writes it into the file "confirmed", with two lagging switches. */
  private static final byte[] STORED =
      HexFormat.of()
          .parseHex(
              "0000000000000001000000000000000900000000000000080002010468762d3104646f"
                  + "776e000000000000000000000000010000020000000000000001020468762d3204646f"
                  + "776e000000000000000000000000010000020000000000000002");

  @Test
  void itKeepsTheLayoutOfRelease060() {
    ReportSnapshot read = ReportSnapshot.read(Unpooled.wrappedBuffer(STORED));
    assertThat(read.lagging().values()).map(LaggingSwitch::name).containsOnly("hv-1", "hv-2");
    assertThat(Wire.toBytes(read::write)).hasSameSizeAs(STORED);
  }
}
