package dev.tern.consensus.net;

import dev.tern.node.ProtocolException;

/** What a frame between input controllers holds. */
public enum FrameType {
  /** See {@link Hello}. */
  HELLO(1),
  /** A sign of life, with the cluster id. */
  PING(2),
  /** One of JRaft's requests, with a number that the reply repeats. */
  CALL(3),
  REPLY(4),
  /** Commands for the leader of one term, and whether any is urgent. */
  COMMANDS(5),
  /** The leader's commit point, sent as soon as it moves. */
  COMMITTED(6),
  /** A restarted member asks for a report, and may recall a former member. */
  QUESTION(7),
  REPORT(8),
  /** Answers a ping at once: whether the sender leads the receiver, and its delay as a leader. */
  PONG(9),
  /** What the witnesses have shown, for a peer whose pongs say that it waits for one. */
  RECEIPTS(10);

  private static final FrameType[] ALL = values();

  final int code;

  FrameType(int code) {
    this.code = code;
  }

  static FrameType of(int code) {
    for (FrameType type : ALL) {
      if (type.code == code) {
        return type;
      }
    }
    throw new ProtocolException("unknown frame type " + code);
  }
}
