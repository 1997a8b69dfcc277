/**
 * Brings switches up to date. Each switch has one owner: its {@link
 * dev.tern.chassis.drive.SwitchControl}, on one driver's loop. The compute loop reaches them only
 * through a {@link dev.tern.chassis.drive.SwitchPartition}, in ordered batches each way.
 */
package dev.tern.chassis.drive;
