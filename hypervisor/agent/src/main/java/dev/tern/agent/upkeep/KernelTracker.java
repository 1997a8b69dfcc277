package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The kernel's tracker. It is read and flushed with {@code ovs-dpctl}, because {@code ovs-vswitchd}
 * would answer nobody meanwhile. Under any limit the kernel walks a zone's connections for each new
 * one, so zones have none until they need it.
 */
record KernelTracker(String datapath) implements Tracker {
  private static final Logger LOG = LoggerFactory.getLogger(KernelTracker.class);
  private static final String SETTINGS = "/proc/sys/net/netfilter/nf_conntrack_";
  private static final Pattern ZONE = Pattern.compile(",zone=(\\d+)");

  private String dpctl(String verb, String argument) throws IOException {
    return Program.run(List.of("ovs-dpctl", verb, datapath, argument));
  }

  private static long firstNumber(String file) throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of(file)).getFirst().replaceAll("\\D", ""));
  }

  /** An entry takes about 320 bytes, so a full table takes at most a twelfth of the memory. */
  @Override
  public void prepare(long connections) throws IOException {
    long size = Math.min(connections, firstNumber("/proc/meminfo") / 4);
    if (size() < size) {
      try {
        Files.writeString(Path.of(SETTINGS + "max"), Long.toString(size));
        Files.writeString(Path.of(SETTINGS + "buckets"), Long.toString(size / 4));
      } catch (IOException e) {
        LOG.info("only the machine's first network namespace may enlarge the table: {}", "" + e);
      }
    }
  }

  @Override
  public void count(Collection<Integer> zones) {}

  @Override
  public long used() throws IOException {
    return firstNumber(SETTINGS + "count");
  }

  @Override
  public long size() throws IOException {
    return firstNumber(SETTINGS + "max");
  }

  @Override
  public Census census() throws IOException {
    Census census = Census.ofLimits(Program.run(List.of("ovs-dpctl", "ct-get-limits", datapath)));
    census.held.clear(); // Those are only the connections that were made under a limit.
    if (used() > size() / 4) {
      Program.run(List.of("ovs-dpctl", "dump-conntrack", datapath), line -> tally(line, census));
    }
    return census;
  }

  private static void tally(String connection, Census census) {
    Matcher zone = ZONE.matcher(connection);
    if (zone.find()) {
      census.held.merge(Integer.valueOf(zone.group(1)), 1L, Long::sum);
    } else if (connection.startsWith("udp,") && connection.contains("dport=6081),reply")) {
      census.evictable++;
    }
  }

  @Override
  public void limit(int zone, long held, long more) throws IOException {
    dpctl("ct-set-limits", "zone=" + zone + ",limit=" + more);
  }

  @Override
  public void lift(int zone) throws IOException {
    dpctl("ct-del-limits", "zone=" + zone);
  }

  /** Version 3.1 cannot do it if the datapath is named. */
  @Override
  public void flush(int zone) throws IOException {
    Program.run(List.of("ovs-dpctl", "flush-conntrack", "zone=" + zone));
  }

  @Override
  public void release(Collection<Integer> zones) {}
}
