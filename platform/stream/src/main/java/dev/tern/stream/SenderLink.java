package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.stream.Message.Answer;
import dev.tern.stream.Message.Verdict;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A receiver's link to one sender, across redials, and that sender's latest answer. */
final class SenderLink implements LinkHandler {
  final int index;
  final Endpoint endpoint;
  private final Subscription subscription;
  private @Nullable Link link;
  private @Nullable Answer answer;
  private long sentThrough;
  private long head;
  private long oldest;
  private boolean hadItsTurn;
  private List<Message.Sender> named = List.of();
  private Message.@Nullable Sender lastHolder;
  private Loop.@Nullable Handle dialing;
  private boolean takesRelax;
  private boolean relaxed;
  private boolean awaitsFirstFrame;

  /** The sender closed the last link in answer to a request, as one of another release does. */
  private boolean turnedAway;

  SenderLink(Subscription subscription, int index, Endpoint endpoint) {
    this.subscription = subscription;
    this.index = index;
    this.endpoint = endpoint;
  }

  void dial(Loop loop) {
    dialing = Links.dial(loop, endpoint, () -> this);
  }

  /** Hangs up for good. */
  void drop() {
    Objects.requireNonNull(dialing).cancel();
    hangUp("it is no longer a sender");
  }

  /** The senders that it has named on its present link. */
  List<Message.Sender> named() {
    return named;
  }

  /** Whether this sender was the last to answer here, on any link. Each names itself first. */
  boolean lastHeldBy(Message.Sender sender) {
    return sender.equals(lastHolder);
  }

  @Override
  public void opened(Link link) {
    this.link = link;
    takesRelax = false;
    relaxed = false;
    awaitsFirstFrame = true;
    subscription.connected(this);
  }

  @Override
  public void frame(ByteBuf frame) {
    awaitsFirstFrame = false;
    turnedAway = false;
    Message message = Message.read(frame);
    if (message instanceof Answer latest) {
      answer = latest;
      head = latest.head();
    } else if (message instanceof Message.Marker marker) {
      sentThrough = marker.position().group();
      head = Math.max(head, sentThrough);
    } else if (message instanceof Message.Oldest(long group)) {
      oldest = group;
      hadItsTurn = false;
    } else if (message instanceof Message.Activity) {
      takesRelax = true;
    } else if (message instanceof Message.Senders senders) {
      named = senders.senders();
      lastHolder = named.isEmpty() ? lastHolder : named.getFirst();
    }
    subscription.received(this, message);
  }

  @Override
  public void closed(String reason) {
    turnedAway |= link != null && awaitsFirstFrame;
    link = null;
    answer = null;
    named = List.of();
    subscription.pace();
  }

  /** The newest group that it has sent, or need not send. */
  long sentThrough() {
    return sentThrough;
  }

  /** The newest group that it is known to have. */
  long head() {
    return head;
  }

  /** It has no snapshot of a group before this one, as far as is known in this load. */
  long oldest() {
    return oldest;
  }

  void forgetOldest() {
    oldest = 0;
    hadItsTurn = false;
  }

  /** Whether it was asked for a snapshot of the past, and has not said how far it reaches. */
  boolean hadItsTurn() {
    return hadItsTurn;
  }

  void hadItsTurn(boolean had) {
    hadItsTurn = had;
  }

  /** Tells the sender, if that is news and it can take it. */
  void relax(boolean wanted) {
    if (wanted != relaxed && takesRelax && link != null) {
      relaxed = wanted;
      new Message.Relax(wanted).sendOn(link);
    }
  }

  void send(Message request) {
    if (request instanceof Message.Subscribe subscribe) {
      sentThrough = subscribe.after().group();
    }
    if (link != null && link.writable()) {
      request.sendOn(link);
    }
  }

  /** Ends whatever this sender is sending. The link is dialed again. */
  void hangUp(String reason) {
    answer = null;
    if (link != null) {
      link.close(reason);
      link = null;
    }
  }

  boolean connected() {
    return link != null;
  }

  /** Whether it has a link on which groups can be expected. */
  boolean heard() {
    return link != null && !turnedAway;
  }

  boolean said(Verdict verdict) {
    return answer != null && answer.verdict() == verdict;
  }

  /** Whether this sender is loaded, and follows another cluster or history than the receiver. */
  boolean estranged() {
    return said(Verdict.OTHER_CLUSTER) || said(Verdict.FORKED);
  }
}
