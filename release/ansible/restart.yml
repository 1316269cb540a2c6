# Restarts all nodes in turn, so that every site and the alert log keep working. See docs/ansible.md.
- ansible.builtin.import_playbook: machines.yml

- name: Restart Insitu
  hosts: insitu
  become: "{{ insitu_become | default(true) }}"
  any_errors_fatal: true
  gather_facts: false
  tasks:
    - name: Restart the nodes in turn
      ansible.builtin.import_role: {name: insitu, tasks_from: restart}
