package dev.tern.chassis.ovsdb;

import java.util.List;
import java.util.Map;

/**
 * A row of the Bridge table.
 *
 * @param interfaces in the order of their names
 */
public record Bridge(
    String uuid,
    String name,
    String failMode,
    Map<String, String> externalIds,
    List<Interface> interfaces) {}
