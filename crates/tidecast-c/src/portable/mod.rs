//! A download with no socket, thread, clock or file, for a program that brings its own.

mod action;
mod decoder;
mod receiver;
mod row;
mod tcp;
