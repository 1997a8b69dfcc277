package dev.tern.chassis.ovsdb;

import java.util.List;
import java.util.Map;

/**
 * A row of the Bridge table.
 *
 * @param interfaces in the order of their names
 * @param geneve the interfaces of any bridge that receive Geneve on the usual UDP port
 */
public record Bridge(
    String uuid,
    String name,
    String failMode,
    Map<String, String> externalIds,
    List<Interface> interfaces,
    List<Interface> geneve) {}
