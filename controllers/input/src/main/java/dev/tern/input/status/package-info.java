/** The status of the cluster and of single switches. It needs no majority. */
package dev.tern.input.status;
