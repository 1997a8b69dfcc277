package dev.tern.confirm.tier;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.NamedTunnels;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The {@link Adoption}s that an input controller has asked about. Each goes to every replica of the
 * switch's shard, and the one that drives the switch answers. A switch that is away gets no answer,
 * so an inquiry ends when answers have stopped coming.
 */
public final class AdoptionQuestions {
  private static final long ASK_AGAIN_NANOS = SECONDS.toNanos(1);
  private static final long QUIET_NANOS = SECONDS.toNanos(3);

  private final class Inquiry {
    final Map<Integer, Adoption> open = new LinkedHashMap<>();
    final Map<Integer, Adoption.Effect> effects = new HashMap<>();
    final Consumer<Map<Integer, Adoption.Effect>> answer;
    long heardAt = clock.getAsLong();
    long askedAt = heardAt - ASK_AGAIN_NANOS;

    Inquiry(Consumer<Map<Integer, Adoption.Effect>> answer) {
      this.answer = answer;
    }
  }

  /** See {@link NamedTunnels}. Any thread may use it. */
  public final Map<Integer, Long> tunnels = new ConcurrentHashMap<>();

  final List<ChassisLink> links = new ArrayList<>();
  private final List<Inquiry> inquiries = new ArrayList<>();
  private final LongSupplier clock;

  public AdoptionQuestions(LongSupplier clock) {
    this.clock = clock;
  }

  public void ask(List<Adoption> adoptions, Consumer<Map<Integer, Adoption.Effect>> answer) {
    var inquiry = new Inquiry(answer);
    adoptions.forEach(adoption -> inquiry.open.put(adoption.switchKey(), adoption));
    inquiries.add(inquiry);
  }

  /** Takes a {@code Frames.ADOPTION} frame. */
  void read(ByteBuf frame) {
    Adoption answered = Adoption.read(frame);
    var effect = Adoption.Effect.read(frame);
    if (answered.switchKey() == NamedTunnels.NO_SWITCH) {
      effect.tunnelIps().forEach(ip -> tunnels.merge(ip, answered.group(), Math::max));
    }
    for (Inquiry inquiry : inquiries) {
      Adoption asked = inquiry.open.get(answered.switchKey());
      if (asked != null && asked.from() == answered.from() && asked.group() <= answered.group()) {
        inquiry.open.remove(asked.switchKey());
        inquiry.effects.put(asked.switchKey(), effect);
        inquiry.heardAt = clock.getAsLong();
      }
    }
  }

  public void tick() {
    inquiries.removeIf(this::pursue);
  }

  /** Returns true once the inquiry is answered. */
  private boolean pursue(Inquiry inquiry) {
    long now = clock.getAsLong();
    if (inquiry.open.isEmpty() || now - inquiry.heardAt >= QUIET_NANOS) {
      inquiry.answer.accept(inquiry.effects);
      return true;
    }
    if (now - inquiry.askedAt >= ASK_AGAIN_NANOS) {
      inquiry.askedAt = now;
      List.copyOf(links).forEach(link -> link.askAbout(inquiry.open.values()));
    }
    return false;
  }
}
