package dev.tern.confirm;

import java.util.List;

/** Every switch, deleted ones too, has confirmed everything through the group, but for these. */
public record Settled(long group, List<Integer> lagging) {}
