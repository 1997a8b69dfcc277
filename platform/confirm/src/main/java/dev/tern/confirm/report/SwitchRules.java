package dev.tern.confirm.report;

import java.util.List;

/** What one switch should hold at a group, in the spelling of {@code ovs-ofctl}. */
public record SwitchRules(long group, List<String> rules) {}
