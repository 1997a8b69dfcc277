/**
 * What each switch of a shard should hold. Universal rules are stored once; a switch is only its
 * tenants and a digest, and its table is spelled out when it must be written or compared whole.
 */
package dev.tern.chassis.table;
