package dev.tern.confirm;

/**
 * A saved change, as far as waiting for it goes.
 *
 * @param tenants the key of every tenant with a resource that it wrote or deleted, also indirectly;
 *     0 if it wrote or deleted a switch
 */
public record Change(long group, int... tenants) {}
