package dev.tern.confirm;

import static java.util.Objects.requireNonNull;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An input controller's end of the link from one chassis replica. */
final class ChassisLink implements LinkHandler {
  private static final int MAX_SHARDS = 4096;
  private static final int MAX_RULES = 4 << 20;

  private final Loop loop;
  private final Tiers tiers;
  private final SeatReports seatReports;
  private final AdoptionQuestions adoptions;
  private final CommitPoint.Source commitPoints;
  private final Supplier<List<Endpoint>> voters;
  private final Runnable afterReport;
  private final ReplicaView view = new ReplicaView();
  private List<String> rules = new ArrayList<>();
  private @Nullable Consumer<Optional<SwitchRules>> rulesWanted;
  private @Nullable Link link;
  private @Nullable Shard shard;
  private SeatReports.@Nullable Replica seats;
  private String node = "";
  private int rulesVersion;
  private int lastTypeRead;
  private List<Endpoint> votersSent = List.of();

  ChassisLink(
      Loop loop,
      Tiers tiers,
      SeatReports seatReports,
      AdoptionQuestions adoptions,
      CommitPoint.Source commitPoints,
      Supplier<List<Endpoint>> voters,
      Runnable afterReport) {
    this.voters = voters;
    this.loop = loop;
    this.tiers = tiers;
    this.seatReports = seatReports;
    this.adoptions = adoptions;
    this.commitPoints = commitPoints;
    this.afterReport = afterReport;
  }

  ReplicaView view() {
    return view;
  }

  String node() {
    return node;
  }

  int rulesVersion() {
    return rulesVersion;
  }

  boolean idle() {
    return rulesWanted == null;
  }

  /** Asks for a switch's rules. If the link closes first there is no answer. */
  void askRules(int switchKey, Consumer<Optional<SwitchRules>> answer) {
    rulesWanted = answer;
    send(Frames.ASK_RULES, out -> Wire.writeVarLong(out, switchKey));
  }

  /** Passes on the questions that are about this replica's switches. */
  void askAbout(Collection<Adoption> questions) {
    if (shard != null && link != null && link.writable() && lastTypeRead >= Frames.ASK_ADOPTION) {
      for (Adoption question : questions) {
        if (shard.owns(question.switchKey())) {
          send(Frames.ASK_ADOPTION, question::write);
        }
      }
    }
  }

  @Override
  public void opened(Link link) {
    this.link = link;
  }

  @Override
  public void frame(ByteBuf frame) {
    int type = frame.readByte();
    if ((type == Frames.HELLO) != (shard == null)) {
      throw new ProtocolException("a link starts with one hello");
    }
    switch (type) {
      case Frames.HELLO -> hello(frame);
      case Frames.ASK_COMMIT_POINT -> askLeader(frame.readLong());
      case Frames.SEATS -> requireNonNull(seats).read(frame);
      case Frames.ECHO -> requireNonNull(seats).echoed();
      case Frames.ADOPTION -> adoptions.read(frame);
      case Frames.SOME_RULES -> {
        if (rulesWanted == null || rules.size() > MAX_RULES) {
          throw new ProtocolException("more rules than were asked for");
        }
        rules.addAll(Wire.readList(frame, Wire::readString));
      }
      case Frames.END_OF_RULES -> endOfRules(frame.readBoolean(), frame.readLong());
      default -> {
        view.read(type, frame);
        afterReport.run();
        if (lastTypeRead < Frames.ECHO) {
          requireNonNull(seats).echoed(); // An older release's next report has to do.
        }
        tellVoters();
      }
    }
  }

  private void hello(ByteBuf frame) {
    int format = Wire.readVarInt(frame);
    if (format != Frames.FORMAT) {
      throw new ProtocolException("reports in format " + format + ", not " + Frames.FORMAT);
    }
    var reported = new Shard(Wire.readVarInt(frame), Wire.readVarInt(frame));
    if (reported.count() > MAX_SHARDS) {
      throw new ProtocolException("more than " + MAX_SHARDS + " chassis shards");
    }
    node = Wire.readString(frame);
    lastTypeRead = frame.isReadable() ? Wire.readVarInt(frame) : Frames.END_OF_RULES;
    rulesVersion = frame.isReadable() ? Wire.readVarInt(frame) : 1;
    shard = reported;
    seats = seatReports.new Replica(reported, rulesVersion, view::cluster, this::askForEcho);
    tiers.add(reported, this);
    adoptions.links.add(this);
  }

  private void askForEcho() {
    if (lastTypeRead >= Frames.ECHO) {
      send(Frames.ECHO, _ -> {});
    }
  }

  private void tellVoters() {
    List<Endpoint> now = voters.get();
    if (lastTypeRead >= Frames.VOTERS && !now.equals(votersSent)) {
      votersSent = now;
      send(Frames.VOTERS, out -> Wire.writeList(out, now, (to, voter) -> voter.write(to)));
    }
  }

  private void askLeader(long question) {
    commitPoints.fetch(
        point ->
            loop.execute(
                () ->
                    send(
                        Frames.COMMIT_POINT,
                        out ->
                            out.writeLong(question)
                                .writeLong(point.cluster())
                                .writeLong(point.group()))));
  }

  private void endOfRules(boolean exists, long group) {
    var answer = rulesWanted;
    if (answer == null) {
      throw new ProtocolException("rules that nobody asked for");
    }
    var found = new SwitchRules(group, rules);
    rulesWanted = null;
    rules = new ArrayList<>();
    answer.accept(exists ? Optional.of(found) : Optional.empty());
  }

  private void send(int type, Consumer<ByteBuf> body) {
    if (link != null) {
      Wire.send(link, type, body);
    }
  }

  @Override
  public void closed(String reason) {
    if (shard != null) {
      tiers.remove(shard, this);
      requireNonNull(seats).closed();
      adoptions.links.remove(this);
    }
  }
}
