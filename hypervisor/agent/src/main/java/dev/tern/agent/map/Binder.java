package dev.tern.agent.map;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ExpiringNote;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.AgentReport;
import dev.tern.universal.DatapathType;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Vlans;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes the {@link InterfaceMap}. It trusts nothing that it finds there: at any
 * news it works the map out afresh, and writes the difference in one bundle.
 */
public final class Binder implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Binder.class);
  private static final Duration REDIAL = Duration.ofMillis(20);
  private static final int PULSE_SECONDS = 5;

  private final LocalSwitch ovs;
  private final Database database;
  private final Complaints complaints;
  private final Set<EncodedRule> standing;
  private final SavedRulesCheck rollback;
  private final Consumer<Set<Integer>> muted;
  private final Runnable alive;
  private final RestartNotes notes;
  private final NoFlooding noFlooding;
  private final Mapper mapper;
  private final Holds holds;
  private final EntryRules entryRules;
  private final CachedVerdicts verdicts = new CachedVerdicts();

  /** Entries that saved rules may have, with when each left the map. */
  private final Map<Entry, Long> departed = new HashMap<>();

  private Set<Entry> mapped = Set.of();
  private long calledAt;

  private volatile @Nullable SwitchLink link;
  private final AtomicBoolean woken = new AtomicBoolean();
  private volatile boolean called;
  private volatile boolean knowsGuests;

  /**
   * Nothing happens until it is run.
   *
   * @param standing further rules to keep in the map's tables
   * @param muted is told the numbers of the ports that pass no packets
   * @param alive is run at least every two seconds
   */
  public Binder(
      LocalSwitch ovs,
      Database database,
      Complaints complaints,
      Set<EncodedRule> standing,
      Consumer<Set<Integer>> muted,
      Runnable alive) {
    this.muted = muted;
    this.rollback = new SavedRulesCheck(new RestartNotes(ovs.ownFile("version")), complaints);
    this.standing = standing;
    this.ovs = ovs;
    this.database = database;
    this.complaints = complaints;
    this.alive = alive;
    this.noFlooding = new NoFlooding(ovs);
    this.notes = new RestartNotes(ovs.ownFile("guests"));
    this.mapper = new Mapper(notes.lines());
    this.holds =
        new Holds(new RestartNotes(ovs.ownFile("devices")), DeviceIndexes::of, LocalSwitch.BOOT);
    this.entryRules = new EntryRules(holds);
    database.onNews(this::wake);
    database.onTicket(this::wake);
    complaints.onChange(this::wake);
  }

  /** Whether the switch holds rules that use the map. Any thread may ask. */
  public boolean called() {
    return called;
  }

  /** False while an empty map only awaits the rules or the database. Any thread may ask. */
  public boolean knowsGuests() {
    return called && knowsGuests;
  }

  private void wake() {
    woken.set(true);
    SwitchLink waiting = link;
    if (waiting != null) {
      waiting.wake();
    }
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink opened = ovs.openFlow()) {
        link = opened;
        serve(new SwitchView(opened, database::ticket, rollback, complaints));
      } catch (IOException e) {
        if (link != null) {
          LOG.warn("lost {}: {}", ovs.bridge(), e.getMessage());
        }
      }
      link = null;
      called = false;
      knowsGuests = false;
      verdicts.whileSwitchIsAway();
      showLife();
      Pause.sleep(REDIAL);
    }
  }

  private void serve(SwitchView view) throws IOException {
    LOG.info("serving {}", ovs.bridge());
    var reopener = new Reopener(ovs);
    var latch = new SavedRulesLatch(ovs);
    var exactFlows = new ExactFlows(ovs, complaints);
    try {
      while (true) {
        boolean news = view.awaitNews();
        if (view.known()) {
          news |= woken.getAndSet(false);
          Database.Reading reading = database.reading();
          calledAt = view.called() ? System.nanoTime() : calledAt;
          if (news) {
            look(view, reading, reopener, latch, exactFlows);
            noFlooding.flag(view.takeNewcomers());
          }
        }
        showLife();
      }
    } finally {
      boolean trusted = latch.tried() && !view.sealed();
      boolean allRead = view.readToTheEnd();
      if (view.greeted()) {
        rollback.lostSwitch(allRead, trusted, System.nanoTime());
      }
    }
  }

  private void showLife() {
    rollback.awake(System.nanoTime());
    alive.run();
  }

  /** If so, the kernel's cache can carry guests through the whole of a restart. */
  private boolean savedRulesAreHarmless(Map<Integer, SwitchPort> ports) {
    return !mapped.isEmpty()
        && rollback.steadyAt(calledAt)
        && mapped.stream().allMatch(entry -> entry.fits(ports.get(entry.number())))
        && departed.keySet().stream().noneMatch(entry -> ports.containsKey(entry.number()));
  }

  private void remember(Set<Entry> entries) {
    long now = System.nanoTime();
    mapped.forEach(entry -> departed.put(entry, now));
    departed.keySet().removeAll(entries);
    departed.values().removeIf(leftAt -> now - leftAt > SavedRulesCheck.SAVED_NANOS);
    mapped = entries;
  }

  private static List<EncodedRule> uplinksOf(Database.Reading reading) {
    return reading.bridge().interfaces().stream()
        .filter(row -> !row.uplink().isEmpty())
        .collect(Collectors.toMap(row -> row.mark(), row -> !row.tagged(), Boolean::logicalOr))
        .entrySet()
        .stream()
        .map(plain -> InterfaceMap.uplink(plain.getKey(), plain.getValue()))
        .toList();
  }

  private void look(
      SwitchView view,
      Database.@Nullable Reading reading,
      Reopener reopener,
      SavedRulesLatch latch,
      ExactFlows exactFlows)
      throws IOException {
    called = view.called();
    if (reading != null) {
      holds.read(reading.bridge().interfaces());
    }
    verdicts.switchHas(view.ports());
    muted.accept(
        view.ports().values().stream()
            .filter(SwitchPort::muted)
            .map(SwitchPort::number)
            .collect(Collectors.toSet()));
    if (!view.called()) {
      view.write(Set.of()); // An older release's controllers take any rule here for a stray one.
      if (savedRulesAreHarmless(view.ports())) {
        latch.open();
      }
      return;
    }
    Set<Entry> held = view.entries();
    Set<Entry> entries = new HashSet<>(held);
    entries.removeIf(entry -> !entry.fits(view.ports().get(entry.number())));
    IntPredicate readSince = number -> reading != null && view.ticket(number) <= reading.ticket();
    if (reading != null) {
      List<Interface> rows = reading.bridge().interfaces();
      entries =
          mapper.entries(rows, holds.withoutNamesakes(rows, view.ports()), readSince, entries);
    }
    Set<EncodedRule> rules = new HashSet<>(standing);
    rules.addAll(exactFlows.look(reading == null ? null : reading.bridge(), view));
    if (rollback.behind()) {
      entries = Set.of();
      rules.add(SavedRulesLatch.BOLT);
    }
    for (EncodedRule uplink : reading == null ? view.uplinks() : uplinksOf(reading)) {
      rules.add(uplink);
      if (InterfaceMap.isPlain(uplink)) { // Any other would tag its frames twice.
        rules.addAll(Vlans.rules(InterfaceMap.uplinkIn(uplink)));
      }
    }
    rules.addAll(entryRules.of(entries, held, view, reading));
    int type =
        reading == null ? DatapathType.UNKNOWN : DatapathType.of(reading.bridge().datapathType());
    rules.add(
        ExpiringNote.rule(
            InterfaceMap.PULSE, PULSE_SECONDS, AgentReport.cookie(type), complaints.text()));
    if (!latch.tried() && view.hasAny(SavedRulesLatch.RULES)) {
      if (!rollback.witnessed() && !latch.foundOpen()) {
        LOG.warn("no agent saw {} stop, so its saved rules wait for a controller", ovs.bridge());
        view.seal();
      }
      view.readAgain(); // A shut latch goes in one bundle with the map that it has held back.
    } else if (!latch.tried()) {
      view.write(rules);
      latch.open();
    }
    rules.addAll(latch.rules());
    view.write(rules);
    remember(entries);
    knowsGuests |= reading != null || !entries.isEmpty();
    notes.keep(mapper.memory());
    for (Entry entry : entries) {
      SwitchPort port = view.ports().get(entry.number());
      if (port != null && !held.contains(entry)) {
        LOG.info("{} is plugged in at {}", port.shortName(), port.number());
      }
    }
    verdicts.mapped(entries, view.ports());
    if (reading != null) {
      reopener.look(reading.bridge(), view.ports(), readSince);
    }
  }
}
