package dev.tern.stream;

/**
 * A consumer in the middle layer. It passes word of idle shards down, and the receivers below tell
 * it how promptly they need it.
 */
public interface Relay extends GroupConsumer {
  /** For {@link StreamSender#relay}. It comes before the groups that it speaks of are released. */
  void activity(Message.Activity activity);
}
