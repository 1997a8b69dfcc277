/**
 * A client of Open vSwitch's database (RFC 7047) that follows one bridge, and changes it only on
 * the condition that what it saw still holds.
 */
package dev.tern.chassis.ovsdb;
