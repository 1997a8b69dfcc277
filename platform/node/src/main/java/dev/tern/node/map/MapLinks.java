package dev.tern.node.map;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A logical or chassis controller's links to the input controllers' {@link MapDesk}s. Maps come
 * down them, and the node's readiness goes up, which also shows that it lives.
 */
public final class MapLinks {
  /** Of every frame. The links share their ports with others, whose frames have lower types. */
  public static final int TYPE = 100;

  private static final Logger LOG = LoggerFactory.getLogger(MapLinks.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int TICKS_PER_BEAT = 2;

  /** Then a node that has heard no input controller begins by its cluster file. */
  private static final int PATIENCE_TICKS = 20;

  private final Loop loop;
  private final ClusterFile file;
  private final ShardMap filed;
  private final ShardMap.Node self;
  private final Consumer<MapPost> starter;
  private final Map<Endpoint, Line> lines = new LinkedHashMap<>();

  /** How those that answered at the file's addresses give their own, by name. */
  private final Map<String, Member> respelled = new ConcurrentHashMap<>();

  private @Nullable MapPost post;
  private volatile @Nullable String misfit;
  private long ticks;

  /** The last leader to call this node, if the file lacks its name. */
  private @Nullable Member caller;

  /** The caller, for as long as no other is heard to lead. */
  private @Nullable Member calledBack;

  /**
   * Dials at once.
   *
   * @param starter starts the controller with this post, in place of any earlier one. It is called
   *     again only if the count of chassis shards changes, as it can by a restore
   */
  public MapLinks(Loop loop, ClusterFile file, String name, Consumer<MapPost> starter) {
    this.loop = loop;
    this.file = file;
    this.starter = starter;
    filed = ShardMap.of(file);
    self = filed.node(name).orElseThrow();
    loop.execute(
        () -> {
          dial();
          loop.every(TICK_NANOS, this::tick);
        });
  }

  /** Why the map has no use for this node, if it has none. Any thread may ask. */
  public @Nullable String misfit() {
    return misfit;
  }

  /** Whether it has answered at the file's address for it, in any spelling. Any thread may ask. */
  public boolean answeredAsFiled(Member input) {
    return input.equals(respelled.get(input.name()));
  }

  /** An input controller has called this node as the leader. Any thread may say so. */
  public void calledBy(Member leader) {
    boolean listed = file.inputs().stream().anyMatch(it -> it.name().equals(leader.name()));
    loop.execute(() -> caller = listed ? null : leader);
  }

  private void callBack() {
    boolean anotherLeads =
        lines.values().stream()
            .anyMatch(
                line -> line.offer != null && leads(line.offer) && !line.input.equals(caller));
    Member wanted = anotherLeads ? null : caller;
    if (post != null && !Objects.equals(wanted, calledBack)) {
      calledBack = wanted;
      dial();
      post.relistInputs(unfiledInputs());
    }
  }

  private Stream<MapOffer> offers() {
    return lines.values().stream().flatMap(line -> Stream.ofNullable(line.offer));
  }

  /** Keeps links to the file's input controllers, and to any other that one of them names. */
  private void dial() {
    List<Member> named = offers().flatMap(offer -> offer.inputs().stream()).toList();
    List<Member> inputs =
        Stream.of(file.inputs().stream(), named.stream(), Stream.ofNullable(calledBack))
            .flatMap(some -> some)
            .toList();
    List<Endpoint> wanted = inputs.stream().map(this::deskOf).toList();
    for (Endpoint dialed : List.copyOf(lines.keySet())) {
      if (!wanted.contains(dialed) && !named.isEmpty()) {
        Objects.requireNonNull(lines.remove(dialed)).dialing.cancel();
      }
    }
    inputs.forEach(input -> lines.computeIfAbsent(deskOf(input), _ -> new Line(input)));
  }

  private Endpoint deskOf(Member input) {
    return file.endpoint(
        input, self.layer() == Layer.LOGICAL ? Service.GROUPS : Service.CONFIRMATIONS);
  }

  private void tick() {
    if (++ticks == PATIENCE_TICKS) {
      choose();
    }
    callBack();
    if (post != null && misfit == null) {
      NodeReport beat = post.beat();
      lines.values().forEach(line -> line.tell(beat));
    }
  }

  /** Numbers go back when the log does, so only a leader can bring an earlier one. */
  private void choose() {
    MapOffer best =
        offers()
            .max(Comparator.comparing(this::leads).thenComparingLong(MapOffer::number))
            .orElse(null);
    ShardMap map = best == null ? null : best.map();
    if (best != null
        && map != null
        && map.isTierOf(filed)
        && (post == null || leads(best) || map.number() > post.map().number())) {
      follow(map.seenFrom(file));
    } else if (post == null) {
      follow(filed);
    }
    long switchesAt = offers().mapToLong(MapOffer::switchesAt).max().orElse(0);
    Objects.requireNonNull(post).switchesAt(switchesAt);
  }

  /** A former leader may not know that it is one, but the later maps of its peers show it. */
  private boolean leads(MapOffer offer) {
    List<MapOffer> ofVoters =
        offer.inputs().stream().flatMap(input -> offerOf(input).stream()).toList();
    long ahead = ofVoters.stream().filter(it -> it.number() > offer.number()).count();
    return offer.leading() && (ahead == 0 || 2 * ahead < ofVoters.size());
  }

  private void follow(ShardMap map) {
    String why = misfitIn(map);
    if (why != null && !why.equals(misfit)) {
      LOG.warn("{} gets no shards: {}", self.name(), why);
    }
    misfit = why;
    if (post != null && post.map().hasChassisShardsOf(map)) {
      post.unfiledInputsAre(unfiledInputs());
      post.deliver(map);
    } else {
      post = new MapPost(map);
      post.unfiledInputsAre(unfiledInputs());
      starter.accept(post);
    }
  }

  /** The file's address may be a proxy's, so it counts until a link to it has failed. */
  private List<Member> unfiledInputs() {
    List<String> reached =
        file.inputs().stream().filter(this::mayAnswer).map(Member::name).toList();
    return lines.values().stream()
        .map(line -> line.input)
        .filter(it -> !reached.contains(it.name()) && !file.inputs().contains(it))
        .toList();
  }

  private boolean mayAnswer(Member input) {
    Line line = lines.get(deskOf(input));
    return line != null && (line.offer != null || !line.failed);
  }

  private Optional<MapOffer> offerOf(Member input) {
    return Optional.ofNullable(lines.get(deskOf(input))).map(line -> line.offer);
  }

  private @Nullable String misfitIn(ShardMap map) {
    ShardMap.Node listed = map.node(self.name()).orElse(null);
    if (listed == null) {
      return "it is not one of the cluster's nodes; 'tern node add' makes it one";
    }
    return listed.standsLike(self)
        ? null
        : "the cluster knows it as %s, and its own cluster file as %s"
            .formatted(listed.whereabouts(), self.whereabouts());
  }

  private final class Line implements LinkHandler {
    private final Member input;
    private final Loop.Handle dialing;
    private @Nullable Link link;
    private @Nullable MapOffer offer;
    private @Nullable NodeReport told;
    private boolean failed;

    Line(Member input) {
      this.input = input;
      dialing = Links.dial(loop, deskOf(input), () -> this);
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      told = null;
      Wire.send(
          opened,
          TYPE,
          out -> {
            Wire.writeString(out, self.name());
            self.member().write(out);
          });
    }

    void tell(NodeReport beat) {
      if (link != null
          && offer != null
          && link.writable()
          && (ticks % TICKS_PER_BEAT == 0 || !beat.equals(told))) {
        told = beat;
        Wire.send(link, TYPE, beat::write);
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      if (frame.readByte() == TYPE) {
        offer = MapOffer.read(frame);
        Member speaker = offer.speaker();
        if (speaker != null && file.inputs().contains(input)) {
          respelled.put(input.name(), speaker);
        }
        // As a task, so that a controller that cannot start ends the process, and not this link.
        loop.execute(MapLinks.this::choose);
        dial();
      }
    }

    @Override
    public void closed(String reason) {
      link = null;
      offer = null;
      failed = true;
      if (post != null || lines.values().stream().allMatch(line -> line.failed)) {
        loop.execute(MapLinks.this::choose);
      }
    }
  }
}
