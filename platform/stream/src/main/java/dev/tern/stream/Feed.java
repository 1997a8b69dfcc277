package dev.tern.stream;

import dev.tern.node.Shard;
import dev.tern.node.Shards;

/**
 * What a receiver asks for. It names the stream: every sender gives the same bytes for the same
 * feed and group, whoever asks, and whatever else is asked of it.
 *
 * @param version the {@link GroupConsumer#consumedVersion}
 * @param tenants the logical shard that the records are about
 * @param switches the chassis shards that they are for. An input controller is asked for none
 */
public record Feed(int version, Shard tenants, Shards switches) {}
