/** Group streams: numbered records closed by markers, assembled from several senders. */
package dev.tern.stream;
