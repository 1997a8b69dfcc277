/**
 * How JRaft is set up, and every workaround for it. Each names the test that shows the need: when a
 * new JRaft makes one of {@code JRaftQuirksTest} fail, its workaround may go.
 */
package dev.tern.consensus.jraft;
