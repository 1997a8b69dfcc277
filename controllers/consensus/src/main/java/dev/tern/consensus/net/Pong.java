package dev.tern.consensus.net;

/**
 * The answer to a ping. It also keeps packets flowing both ways on every link in use, so that TCP
 * notices a lost one within a tick, and does not wait for its own timeout.
 *
 * @param leads whether the sender leads, with the receiver among its voters
 * @param delayNanos what the network would add to a change if the sender led, or 0 if unknown
 * @param heldUp whether the sender is loading its snapshot, or has entries to apply and gets
 *     nowhere
 * @param diskHangs whether the sender can save nothing
 * @param diskFull whether it lives on its reserve. Release 0.7.0 does not say
 */
public record Pong(
    boolean leads, long delayNanos, boolean heldUp, boolean diskHangs, boolean diskFull) {}
