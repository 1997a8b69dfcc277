package dev.tern.confirm.tier;

/**
 * Evidence that the log has lost groups: the layers below have one that it lacks, or has otherwise.
 *
 * @param group the highest such group
 * @param committed the log's last group, as of some time after the evidence was heard
 * @param replica the chassis controller that gave it
 * @param witness what was seen, in a sentence
 */
public record Divergence(long group, long committed, String replica, String witness) {}
