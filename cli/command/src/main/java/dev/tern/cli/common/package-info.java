/** What most commands share: finding the cluster and a resource, and printing. */
package dev.tern.cli.common;
