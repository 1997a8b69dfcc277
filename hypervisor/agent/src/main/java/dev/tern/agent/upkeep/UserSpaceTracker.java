package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.LocalSwitch;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tracker inside {@code ovs-vswitchd}. It counts a zone only if that has a limit. */
record UserSpaceTracker(LocalSwitch ovs, String datapath) implements Tracker {
  private String dpctl(String verb, String... arguments) throws IOException {
    List<String> words = Stream.concat(Stream.of(datapath), Stream.of(arguments)).toList();
    return ovs.control("dpctl/" + verb, words).strip();
  }

  @Override
  public void prepare(long connections) throws IOException {
    dpctl("ct-set-maxconns", Long.toString(connections));
    dpctl("ipf-set-min-frag", "v4", "400");
    dpctl("ipf-set-max-nfrags", "5000");
  }

  @Override
  public void count(Collection<Integer> zones) throws IOException {
    if (!zones.isEmpty()) {
      dpctl(
          "ct-set-limits",
          zones.stream().map(zone -> "zone=" + zone + ",limit=" + ENDLESS).toArray(String[]::new));
    }
  }

  @Override
  public long used() throws IOException {
    return Long.parseLong(dpctl("ct-get-nconns"));
  }

  @Override
  public long size() throws IOException {
    return Long.parseLong(dpctl("ct-get-maxconns"));
  }

  @Override
  public Census census() throws IOException {
    return Census.ofLimits(dpctl("ct-get-limits"));
  }

  @Override
  public void limit(int zone, long held, long more) throws IOException {
    dpctl("ct-set-limits", "zone=" + zone + ",limit=" + (held + more));
  }

  @Override
  public void lift(int zone) throws IOException {
    count(List.of(zone));
  }

  /** Version 3.1 cannot do it if the datapath is named, and none can otherwise if there are two. */
  @Override
  public void flush(int zone) throws IOException {
    try {
      ovs.control("dpctl/flush-conntrack", List.of("zone=" + zone));
    } catch (IOException _) {
      dpctl("flush-conntrack", "zone=" + zone);
    }
  }

  @Override
  public void release(Collection<Integer> zones) throws IOException {
    if (!zones.isEmpty()) {
      String list = zones.stream().map(String::valueOf).collect(Collectors.joining(","));
      dpctl("ct-del-limits", "zone=" + list);
    }
  }
}
