package dev.tern.consensus.gate;

import dev.tern.consensus.gate.GateReport.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest answer of each member to one round of questions, and what they show together. */
final class GateRound {
  private final Map<String, GateReport> reports = new TreeMap<>();

  void add(String member, GateReport report) {
    reports.put(member, report);
  }

  void addAll(GateRound later) {
    reports.putAll(later.reports);
  }

  boolean has(String member) {
    return reports.containsKey(member);
  }

  /** Any disk may be old, so no one list of members is believed. */
  private Stream<String> named() {
    return reports.values().stream()
        .flatMap(each -> Stream.of(each.voters().all(), awaited(each), listed(each)))
        .flatMap(names -> names)
        .distinct()
        .sorted();
  }

  /**
   * Every member saves a newcomer's name before it votes. So a whole disk that has reached a later
   * term, and does not await it, has seen the outcome: its voters tell.
   */
  private Stream<String> awaited(GateReport report) {
    return report.newcomers().stream()
        .filter(
            name ->
                reports.values().stream()
                    .noneMatch(
                        other ->
                            !other.forgetful()
                                && other.log().term() > report.growthTerm()
                                && !other.newcomers().contains(name)));
  }

  /** A member that is whole may have run for long, with a file that names machines long gone. */
  private static Stream<String> listed(GateReport report) {
    return report.standing() == Standing.UNPROVEN || report.forgetful()
        ? report.listed().stream()
        : Stream.of();
  }

  /** Those that are named, and have not answered. */
  List<String> missing() {
    return named().filter(name -> !has(name)).toList();
  }

  /** If so, the answers were all true at one moment. */
  boolean repeats(GateRound earlier) {
    return named().allMatch(name -> Objects.equals(reports.get(name), earlier.reports.get(name)));
  }

  /** Whether somebody leads, and a majority without the asker has not gone past its term. */
  boolean confirmsLeader(String asker) {
    return reports.entrySet().stream()
        .anyMatch(each -> confirms(each.getKey(), each.getValue(), asker));
  }

  private boolean confirms(String name, GateReport leader, String asker) {
    List<String> members = leader.voters().current();
    return leader.standing() == Standing.LEADER
        && members.contains(name)
        && Voters.majority(
            members,
            member -> {
              GateReport report = reports.get(member);
              return report != null
                  && !member.equals(asker)
                  && report.standing() != Standing.UNPROVEN
                  && report.term() <= leader.term();
            });
  }

  /** Whether an entry beyond the best log may have been saved, by members that all forgot it. */
  boolean majorityForgot() {
    return reports.values().stream()
        .filter(each -> each.log().equals(bestLog()))
        .anyMatch(best -> best.voters().anyMajority(this::forgetful));
  }

  private boolean forgetful(String member) {
    GateReport report = reports.get(member);
    return report != null && report.forgetful();
  }

  boolean bestLogIsWhole() {
    return reports.values().stream()
        .anyMatch(each -> each.log().equals(bestLog()) && !each.forgetful());
  }

  /** Among empty members, the first to pass its gate was told to found a cluster. */
  boolean hasFounder(String asker) {
    return reports.entrySet().stream()
        .anyMatch(
            each ->
                !each.getKey().equals(asker)
                    && each.getValue().standing() != Standing.UNPROVEN
                    && !each.getValue().forgetful()
                    && Eras.of(each.getValue().term()) == 0);
  }

  LogEnd bestLog() {
    return best(reports.values().stream());
  }

  /** Leaves out those whose own logs say that they are no members, since they cannot be elected. */
  LogEnd bestLogOfMembers() {
    return best(
        reports.entrySet().stream()
            .filter(
                each ->
                    each.getValue().standing() == Standing.LEADER
                        || each.getValue().voters().contains(each.getKey()))
            .map(Map.Entry::getValue));
  }

  /** If not, each member needs the vote of one that has a later log, and has been removed in it. */
  boolean canElect() {
    return reports.entrySet().stream().anyMatch(each -> canWin(each.getKey(), each.getValue()));
  }

  private boolean canWin(String name, GateReport candidate) {
    return candidate.standing() == Standing.LEADER
        || (candidate.voters().contains(name)
            && Voters.majority(
                candidate.voters().current(),
                voter -> candidate.log().reaches(reports.getOrDefault(voter, candidate).log())));
  }

  /** Who has the best log, if that reaches the floor and no member's does. */
  @Nullable String outsiderWith(LogEnd floor) {
    LogEnd best = bestLog();
    return bestLogOfMembers().reaches(floor) || !best.reaches(floor) ? null : holderOfBestLog();
  }

  /** One that its own log has for a member, if there is a choice. */
  String holderOfBestLog() {
    LogEnd best = bestLog();
    return reports.entrySet().stream()
        .filter(each -> each.getValue().log().equals(best))
        .min(Comparator.comparing(each -> !each.getValue().voters().contains(each.getKey())))
        .orElseThrow()
        .getKey();
  }

  private static LogEnd best(Stream<GateReport> some) {
    return some.map(GateReport::log).max(Comparator.naturalOrder()).orElse(LogEnd.EMPTY);
  }

  long highestTerm() {
    return reports.values().stream().mapToLong(GateReport::term).max().orElse(0);
  }

  List<Long> clusters() {
    return reports.values().stream()
        .map(GateReport::cluster)
        .filter(id -> id != 0)
        .distinct()
        .toList();
  }
}
