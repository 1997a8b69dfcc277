package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.LocalSwitch;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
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
    dpctl("ipf-set-min-frag", "v6", "400");
    dpctl("ipf-set-max-nfrags", "5000");
  }

  @Override
  public void count(Collection<Integer> zones) throws IOException {
    setLimits(zones, ENDLESS);
  }

  private void setLimits(Collection<Integer> zones, long limit) throws IOException {
    change(
        zones,
        "ct-set-limits",
        zones.stream().map(zone -> "zone=" + zone + ",limit=" + limit),
        zone -> "-- set-zone-limit " + type() + " " + zone + " " + limit);
  }

  /** From 3.3 on, one limit in the database makes that the only place for all of them. */
  private void change(
      Collection<Integer> zones, String verb, Stream<String> words, IntFunction<String> inDatabase)
      throws IOException {
    if (zones.isEmpty()) {
      return;
    }
    try {
      dpctl(verb, words.toArray(String[]::new));
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).contains("set via database")) {
        throw e;
      }
      ovs.vsctl(
          zones.stream().flatMap(zone -> Stream.of(inDatabase.apply(zone).split(" "))).toList());
    }
  }

  private String type() {
    return datapath.substring(0, datapath.indexOf('@'));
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
    setLimits(List.of(zone), held + more);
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
    String list = zones.stream().map(String::valueOf).collect(Collectors.joining(","));
    change(
        zones,
        "ct-del-limits",
        Stream.of("zone=" + list),
        zone -> "-- --if-exists del-zone-limit " + type() + " " + zone);
  }
}
