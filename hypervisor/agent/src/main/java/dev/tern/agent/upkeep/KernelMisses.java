package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What the kernel's datapath tells of the packets that it hands to {@code ovs-vswitchd}. */
record KernelMisses(LocalSwitch ovs) implements FloodGuard.Datapath {
  private static final String NAME = "system@ovs-system";
  private static final Pattern COUNTS = Pattern.compile(" missed:(\\d+) lost:(\\d+)");
  private static final String DUMP = "ovs-dpctl --timeout=10 --names dump-flows " + NAME;
  private static final Pattern FLOW = Pattern.compile("\\bin_port\\(\"?([^)\"]+).* packets:(\\d+)");

  @Override
  public FloodGuard.Counts counts() throws IOException {
    Matcher shown = COUNTS.matcher(ovs.control("dpctl/show", List.of(NAME)));
    if (!shown.find()) {
      throw new IOException("the datapath shows no counts");
    }
    return new FloodGuard.Counts(Long.parseLong(shown.group(1)), Long.parseLong(shown.group(2)));
  }

  /**
   * A flood makes the cache too large to read. It is in the order of hashes, so its start is a fair
   * sample.
   */
  @Override
  public Map<String, Long> newFlows() throws IOException {
    return sum("head -n 500", packets -> packets < 10 ? 1 : 0);
  }

  @Override
  public Map<String, Long> slowPackets() throws IOException {
    return sum("sed -n '/userspace(/p'", packets -> packets);
  }

  /** It asks the kernel itself, since the switch is busy. */
  private static Map<String, Long> sum(String filter, LongUnaryOperator weight) throws IOException {
    return FLOW.matcher(Program.run(List.of("sh", "-c", DUMP + " | " + filter)))
        .results()
        .collect(
            Collectors.toMap(
                flow -> flow.group(1),
                flow -> weight.applyAsLong(Long.parseLong(flow.group(2))),
                Long::sum));
  }
}
